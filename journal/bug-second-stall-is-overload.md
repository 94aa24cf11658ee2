# A second stall was taken for overload

**Fixed.** An election or a cut link within 10 s of another could make a gateway answer `SlowDown` to a load that it can serve.

- **Found by:** reading, after a stall at start-up had failed `TestAStallIsNotTakenForOverload`. The gate's model then showed it: with three stalls 7 s apart, 276 requests were refused.
- **Cause:** the gate excuses lateness for 5 s after a stall. So that a peer which comes and goes cannot hide a true overload, it allowed one excuse in 10 s.
- **Fix:** the same share, as a budget. Each second that is excused takes two to earn back, and three stalls in a row fit.
- **Tests:** `TestStallsThatFollowEachOtherAreNoSignOfOverload` fails without it. `TestAPeerThatComesAndGoesHidesNoOverloadForLong` holds the other side.
- **Cost:** if stalls never cease, a true overload is let in for up to about 20 s, where it was 5. A fourth stall in a row can still be taken for one.
