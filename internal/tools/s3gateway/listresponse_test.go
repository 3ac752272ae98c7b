package s3gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gofiber/fiber/v3"
)

func TestLargeListingKeepsItsReservationUntilItIsSent(t *testing.T) {
	app, server := fiber.New(), &Server{queues: newQueues(MinBufferBytes, defaultBufferTimeout), callers: &callerCache{}}
	app.Use(func(exchange fiber.Ctx) error {
		r := newRequest(t.Context(), server, exchange)
		r.resources.caller = &caller{}
		if err := r.admitRequest(); err != nil {
			return err
		}
		r.sendListWriter(&listWriter{buffer: make([]byte, 1<<20)}, "Result")
		if stream, isStream := exchange.Response().BodyStream().(*responseStream); !isStream || stream.resources.bufferTicket.GetCost() < 1<<20 {
			t.Error("the response holds no reservation for its 1 MiB")
		}
		return nil
	})
	response, err := app.Test(httptest.NewRequest(http.MethodGet, "/", nil), fiber.TestConfig{})
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("response %v with error %v, expected status 200", response, err)
	}
	_ = response.Body.Close()
}
