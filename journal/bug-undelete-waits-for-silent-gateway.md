# `undelete` waited for a silent gateway

**Fixed.** With the first gateway frozen, `undelete` had not ended after 70 s.

- **Found by** running each command beside a frozen site, on a cluster that was installed by the guide.
- **Cause:** its copies tried the gateways in turn, and a silent one takes three tries of a minute.
- **Fix:** each copy goes first to a gateway that has just answered a hedged question.
- **Left:** a gateway that freezes during a copy still holds that copy up for its three tries.
- **Test:** `TestACommandsCopyAvoidsASilentGateway`.
- **Cost:** one more round trip for each copy.
