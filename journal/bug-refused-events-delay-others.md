# Events that a receiver always refuses delayed all later ones

**Fixed.** Beside 5,000 events that a live receiver answered with 400, a new one came after 25 to 44 s.

- **Found by:** a tester (a model).
- **Cause:** One cursor went round old and new events. 64 failures end a step, and a failed step rests for a second.
- **Fix:** While any event has failed, a second cursor marks those that were never tried, and each step serves it first. That alone leaves a burst of refusals in the way, so a first try that gets a 4xx other than 408 or 429 does not count towards the 64.
- **Cost:** A failing receiver gets up to two rounds of posts in a step, and one that answers 4xx gets each event once, at up to 1,000 a step. A new event can wait out the rest of a second. The cursor is in memory, so a new owner of the job passes all refused events once more, and a burst that is answered with 5xx is still passed at about 100 a second.
- **Test:** `TestANewEventGoesOutInTheNextStepHoweverManyAreRefused` in internal/gateway/notify.
