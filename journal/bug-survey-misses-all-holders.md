# A replaced ledger could acknowledge beside holders whose loss had been accepted

**Fixed,** unless its gateway is cut off too. A segment [counts at once](log-tokens.md) if its holders' tokens are known. No survey reaches holders that are given up for lost, so a ledger that woke beside them could acknowledge what the new history lacks.

- **Found by:** reading. The whole story has not been run.
- **Fix:** each gateway adds a token of its own, which changes when a survey asks it for the log's end. Every survey asks all gateways. The ledger then needs a barrier, which a replaced one cannot get.
- **Not chosen:** gateways that refuse an earlier generation than they remember. Only the one that carries the new segments knows of it. And one that remembered an abandoned, higher generation would refuse the live log.
- **Test:** `TestAVolumesTokensChangeOnlyWithASurveyOrARestart` has a survey that reaches only the gateway.
- **Cost:** a ledger's first segment in each volume waits for etcd after it changes its gateway, or that restarts.
