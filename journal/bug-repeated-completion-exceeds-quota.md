# A repeated completion was refused for the room of its own object

**Fixed.** If it overlapped the first, and the object took over half of what the quota left, it could get 403 `QuotaExceeded` although the object was made.

- **Found by:** a script on real processes, which completed each upload at eight gateways.
- **Cause:** It read the parts before the first committed, and the usage afterwards. So the object counted twice.
- **Fix:** Before that refusal it asks whether the upload has ended, as it did for a failed condition. It is then answered as any repeat.
- **Test:** `TestARepeatedCompletionIsNotRefusedForTheRoomOfItsOwnObject` in internal/gateway/s3.
- **Cost:** One more read for a refused completion.
