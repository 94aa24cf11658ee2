# An upload outlasted its temporary credentials

**Fixed.** A session's end was checked only when a request began.

- **How it showed:** A PUT replaced its object 6 s after the credentials had expired. At the least pace a body can take days.
- **Found by:** a tester (a model), on real processes.
- **Cause:** `stillWanted`, which is asked before each change is sent, knew only the parent key.
- **Fix:** It knows the session's end too.
- **Tests:** `TestAnUploadEndsWithItsSession` in internal/gateway/s3.
- **Cost:** Such an upload gets `ExpiredToken`, where AWS would take it.
