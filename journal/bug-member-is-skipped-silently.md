# `meta --all` passed over a member with a bad certificate

**Fixed.** `regrow meta --all` did not start a member whose certificate was unreadable, half copied or expired, and logged nothing.

- **How it showed:** The status said only `member-down`, and the unit's log was empty.
- **Cause:** A certificate that could not be loaded was taken to mean that the member belongs to another machine.
- **Fix:** Only the absence of its folder in `pki/identity` means that. Any other member is started, says what is wrong, and is tried again every 2 s.
- **Test:** `TestAMemberWhoseCertificateCannotBeLoadedIsNotPassedOverInSilence` in internal/role/members_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, found that a folder with no certificate in it was still passed over. That is mended.
