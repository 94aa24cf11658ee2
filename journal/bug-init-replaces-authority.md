# `init` overwrote the authorities' keys

**Fixed.** With `pki/trust` missing, `regrow init` replaced the keys of all three authorities, after which no topology could be signed and no certificate renewed.

- **How it showed:** An operator put back a backup of `pki/authority`, followed the first advice of the error, and got "Issued 43 certificates", none of which the cluster trusted.
- **Cause:** `Init` took an authority for absent if its certificate was.
- **Fix:** It looks at all authorities before it writes anything, and refuses if one has a key and no certificate. The error says to copy `pki/trust` from any machine. deploy/README.md now says to back up all of `pki`.
- **Test:** `TestInitKeepsTheAuthoritiesKeysWhenTheirCertificatesAreMissing` and `TestAnInitThatIsRefusedWritesNothing` in internal/rpc/pki/pki_test.go.
- **Cost:** A first `init` that is cut off between a key and its certificate needs that key removed by hand, as the error says.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing.
