# After a power cut, a new leader could fail one site's writes for 30 s

**Fixed.** After a power cut, a member that already served could get a new leader that still listened to its dead stream, and about half of that site's writes failed for up to 30 s.

- **How it showed:** On [real machines](real-machines.md), for a member that had just started. The case of a change of leader was left open there.
- **Cause:** A member made sure that the leader reads its stream only before it began to serve.
- **Fix:** It holds back its answers to probes for as long as the leader does not, so its site uses another member.
- **Test:** `TestAMemberTurnsClientsAwayWhileANewLeaderDoesNotListen` in internal/meta/power_test.go.
- **Cost:** The status shows that member as down meanwhile.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing. They ran no attack.
