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
		Action: "Run `regrow certs renew` where the authority is kept, and copy pki/identity/NAME to the machine of any process that it names. " +
			"If your own authority signed it, renew it there. Running processes pick it up.",
	}
	verb := "runs"
	if expires.Before(now) {
		p.Severity, verb = Error, "ran"
	}
	p.Text = fmt.Sprintf("The certificate of %s %s out on %s.", whose, verb, expires.UTC().Format("2 Jan 2006 at 15:04 UTC"))
	return []Problem{p}
}

// RefusedCertificates gives the problem with processes whose files hold certificates that they cannot use.
func RefusedCertificates(names []string) []Problem {
	if len(names) == 0 {
		return nil
	}
	whose := names[0]
	if len(names) > 1 {
		whose += fmt.Sprintf(" and %d more in its site", len(names)-1)
	}
	return []Problem{{
		Kind: Certificate, Severity: Warning, Subject: names[0],
		Text:   fmt.Sprintf("A certificate's file of %s cannot be used. The last good certificate is still in use, but a restart may fail.", whose),
		Action: "The process's log says what is wrong with the file. Install the right one in its pki/identity/NAME before it restarts.",
	}}
}
