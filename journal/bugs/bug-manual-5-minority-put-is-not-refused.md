# A put on a minority of the nodes ended with an unknown outcome

Found by a model-made test of the manual. With all 3 voters but only 3 of 7 nodes up, each `quire put` exited with 5 after 10 s, and its error listed only dead nodes. None had committed.

## Cause

A refusal counted as lasting only once log time had stopped, and this leader still advanced it. The client therefore retried until its timeout interrupted an attempt.
Its error showed the last three gateways that it had tried.

## Fix

The leader marks its refusal as lasting once half of the members have been silent for 8 s. A gateway that sees half of them listed as down asks the leader before it admits a commit
or a part of an upload. The client's error prefers replies to failed connections. `TestPutIsRefusedPromptlyWithAllVotersButAMinorityOfNodes` shows it.
On real processes, each put exited with 4 within 2.6 s and named the cause.

Passing on the refusal of the proposal was rejected: a put with a body failed at the blob group and never reached the leader. Deciding from the list of down nodes was rejected too,
since it includes nodes that the leader cannot dial but counts toward the majority.

## Cost

One call to the leader for each commit, only while half of the members are listed as down. Uploads are refused in that state even if their blob group has a quorum:
asking only after a failed write took 7 s.
