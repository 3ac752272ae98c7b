package s3gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// observedRecorder calls beforeWrite before each write of the body.
type observedRecorder struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (r observedRecorder) Write(data []byte) (int, error) {
	r.beforeWrite()
	return r.ResponseRecorder.Write(data)
}

func TestLargeListingKeepsItsReservationUntilItIsSent(t *testing.T) {
	const documentBytes = 1 << 20
	server := &Server{queues: newQueues(MinBufferBytes, defaultBufferTimeout), callers: &callerCache{}}
	var r *request
	recorder := observedRecorder{httptest.NewRecorder(), func() {
		if reservedBytes := r.resources.bufferTicket.GetCost(); reservedBytes < documentBytes {
			t.Fatalf("the response holds %d bytes, expected at least %d", reservedBytes, documentBytes)
		}
	}}
	connection, _ := net.Pipe()
	r = newRequest(t.Context(), server, recorder, httptest.NewRequestWithContext(latewrite.WithConnection(t.Context(), connection), http.MethodGet, "/", nil))
	r.resources.caller = &caller{}
	if err := r.admitRequest(); err != nil {
		t.Fatal(err)
	}
	r.sendListWriter(&listWriter{buffer: make([]byte, documentBytes)}, "Result")
	if err := r.writeResponse(); err != nil || recorder.Body.Len() < documentBytes {
		t.Errorf("the response has %d bytes with error %v, expected at least %d", recorder.Body.Len(), err, documentBytes)
	}
}
