package store

import "testing"

func TestClientsLeaveAsMuchRoomAsTheLedgersFilesHave(t *testing.T) {
	for ledgers, want := range map[int64]int64{0: 470, 30: 470, 200: 300} {
		sp := space{used: 500, capacity: 1000, free: 5000, ledgers: ledgers}
		if got := sp.room(clientLimit); got != want || sp.room(checkpointLimit) <= sp.room(verdictLimit) {
			t.Errorf("beside %d bytes of such files, clients have %d, and want %d; checkpoints have %d", ledgers, got, want, sp.room(checkpointLimit))
		}
	}
}
