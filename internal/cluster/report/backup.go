package report

import (
	"fmt"
	"time"
)

// NoRecentBackup is the kind of problem of a schedule of backups that is not kept.
const NoRecentBackup Kind = "no-recent-backup"

// Backup is the latest backup of the metadata that the cluster knows of.
type Backup struct {
	AgeSeconds float64 `json:"age_seconds"` // since it began
	By         string  `json:"by"`          // a gateway, or "admin"
	File       string  `json:"file"`        // on that machine
}

const checkBackups = "Read that gateway's log, and check its folder's space and owner. `regrow backup FILE` takes one now."

// Problems warns once two scheduled backups in a row have been missed.
func (b *Backup) Problems(every time.Duration) []Problem {
	if b == nil || every == 0 || b.AgeSeconds <= 3*every.Seconds() {
		return nil
	}
	return []Problem{{
		Kind: NoRecentBackup, Severity: Warning, Action: checkBackups,
		Text: fmt.Sprintf("The last backup, by %s, began %v ago. One is due every %v.", b.By, time.Duration(b.AgeSeconds)*time.Second, every),
	}}
}

// BackupFailed is the problem of a site whose last attempt failed.
func BackupFailed(site, gateway, why string) Problem {
	return Problem{
		Kind: NoRecentBackup, Severity: Warning, Subject: site, Action: checkBackups,
		Text: fmt.Sprintf("%s could not take its site's backup: %s.", gateway, why),
	}
}
