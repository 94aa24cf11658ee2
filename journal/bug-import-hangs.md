# An import hung if its gateway froze

**Fixed.** With a large object on its way to a gateway that was paused, `regrow import` stood still for up to an hour, while other gateways served.

- **Found by:** a tester (a model), on real processes.
- **Cause:** the limit on silence covered only the wait for an answer's headers, which begins once the body is sent.
- **Fix:** the commands' connections to S3 ports fail after a minute in which no byte moves either way. That also covers `regrow undelete` after a gateway's early 200.
- **Cost:** none.
- **Test:** `TestAnImportGoesOnIfItsGatewayFreezesInTheMiddleOfAnObject` in test/sim/s3.
