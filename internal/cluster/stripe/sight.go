package stripe

// Sight is what a write of 0.1.1 saw of its key. Only its era is still used, which tells the cluster that wrote it.
type Sight struct {
	_        struct{} `cbor:",toarray"`
	At       Position
	Modified int64
}

// Position is a place in the history of a catalog group in etcd.
type Position struct {
	_        struct{} `cbor:",toarray"`
	Era      uint64
	Revision int64
}
