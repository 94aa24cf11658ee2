package protocol

import "github.com/regrow-archive/regrow/internal/rpc/wire"

// What a gateway answers about its scheduled backups.
var (
	ListBackups = endpoint[wire.Empty, []string]("list-backups", admin)
	ReadBackup  = endpoint[ReadBackupRequest, []byte]("read-backup", admin) // answers with the next few megabytes, and at the end with none
)

// ReadBackupRequest names a place in one of the files that ListBackups gives.
type ReadBackupRequest struct {
	Name   string `cbor:"1,keyasint"`
	Offset int64  `cbor:"2,keyasint"`
}
