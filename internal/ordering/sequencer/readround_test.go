package sequencer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestOnlyAMajorityInTheLeadersTermConfirms(t *testing.T) {
	type response = sequencerpb.FindLeaderResponse
	position := &sequencerpb.Position{Term: 7, Voters: []uint64{1, 2, 3, 4, 5}}
	for name, test := range map[string]struct {
		second     []witnessAnswer
		isExpected bool
	}{
		"same term":    {[]witnessAnswer{{3, &response{LeaderId: 1, Term: 7}}}, true},
		"later term":   {[]witnessAnswer{{3, &response{LeaderId: 1, Term: 8}}}, false},
		"other leader": {[]witnessAnswer{{3, &response{LeaderId: 4, Term: 8}}}, false},
		"recovering":   {[]witnessAnswer{{3, &response{LeaderId: 1, Term: 7, WaitReason: "restarted"}}}, false},
		"not a voter":  {[]witnessAnswer{{6, &response{LeaderId: 1, Term: 7}}}, false},
		"failed":       {[]witnessAnswer{{3, nil}}, false},
		"silent":       {nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			answers := make(chan witnessAnswer, 2)
			for _, answer := range append(test.second, witnessAnswer{2, &response{LeaderId: 1, Term: 7}}) {
				answers <- answer
			}
			if isConfirmed(position, 1, answers, time.Minute) != test.isExpected {
				t.Errorf("%s: expected %v", name, test.isExpected)
			}
		})
	}
}
