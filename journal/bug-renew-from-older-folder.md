# `certs renew` from an older `pki` folder left processes out

**Fixed.** From a copy of `pki` that was made before an `apply`, `regrow certs renew` gave the processes that were added since no certificate, renewed those that had been removed, and said nothing of it.

- **Found by:** a tester of the operator's tools, on real processes.
- **Cause:** It read the topology only from `pki/trust`.
- **Fix:** It first fetches the latest from the healers. If none answers, as when every certificate has run out, it goes on, and says which version it uses.
- **Test:** `TestRenewingFromAnOlderFolderGoesByTheLatestTopology` in test/apply_test.go.
- **Cost:** Up to 3 s if a healer is silent.
- **Tried to break it:** A second tester, on real processes: an older folder gave the added gateway its certificate and the removed one none. With every healer frozen it took 3 s and said which version it used. It also worked without an operator's certificate.
