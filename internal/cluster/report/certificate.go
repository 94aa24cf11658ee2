package report

import (
	"fmt"
	"time"
)

// CertificateNotice is how long before its end a certificate is warned of.
const CertificateNotice = 30 * 24 * time.Hour

// Certificate is the kind of problem of one that is running out, or has.
const Certificate Kind = "certificate"

// Expiring gives the problem, if there is one, with a certificate that is in use.
func Expiring(whose string, expires, now time.Time) []Problem {
	if expires.Sub(now) > CertificateNotice {
		return nil
	}
	p := Problem{
		Kind: Certificate, Severity: Warning, Subject: whose,
		Action: "Run `regrow certs renew` where the authority is kept, and copy each pki/identity/NAME to its machine. " +
			"Running processes pick it up.",
	}
	verb := "runs"
	if expires.Before(now) {
		p.Severity, verb = Error, "ran"
	}
	p.Text = fmt.Sprintf("The certificate of %s %s out on %s.", whose, verb, expires.UTC().Format("2 Jan 2006 at 15:04 UTC"))
	return []Problem{p}
}
