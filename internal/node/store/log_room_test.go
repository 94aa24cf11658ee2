package store

import "testing"

func TestClientsLeaveAsMuchRoomAsTheLedgersFilesHave(t *testing.T) {
	for ledgers, want := range map[int64]int64{0: 470, 30: 470, 200: 300} {
		sp := space{used: 500, capacity: 1000, free: 5000, ledgers: ledgers}
		if got := sp.room(clientLimit); got != want || sp.room(checkpointLimit) <= sp.room(logLimit) {
			t.Errorf("beside %d bytes of such files, clients have %d, and want %d; checkpoints have %d", ledgers, got, want, sp.room(checkpointLimit))
		}
	}
}

func TestPacksGoBeyondClientsButLeaveTheLogItsRoom(t *testing.T) {
	for ledgers, want := range map[int64]int64{0: 10, 25: 5, 200: 0} {
		sp := space{used: 970, capacity: 1000, free: 5000, ledgers: ledgers}
		if got, clients := sp.room(limitFor(Fragment{Recoded: true})), sp.room(limitFor(Fragment{})); got != want || clients > 0 {
			t.Errorf("beside %d bytes of the ledgers' files, packs have %d, and want %d; clients have %d", ledgers, got, want, clients)
		}
	}
}
