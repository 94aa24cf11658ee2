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

// BackupsMissed warns of a site that has gone without a scheduled backup for so long that it has missed two.
func BackupsMissed(site string, without, every time.Duration) []Problem {
	if without <= 3*every {
		return nil
	}
	return []Problem{{
		Kind: NoRecentBackup, Severity: Warning, Subject: site, Action: checkBackups,
		Text: fmt.Sprintf("Site %s has taken no backup for %v. One is due every %v.", site, without.Round(time.Second), every),
	}}
}

// BackupFailed is the problem of a site whose last attempt failed.
func BackupFailed(site, gateway, why string) Problem {
	return Problem{
		Kind: NoRecentBackup, Severity: Warning, Subject: site, Action: checkBackups,
		Text: fmt.Sprintf("%s could not take its site's backup: %s.", gateway, why),
	}
}
