# A few bytes from one node stopped large writes in every site

**Fixed.** Whoever had a node's or the console's certificate could stop all large writes, under a healthy status, by announcing questions and never sending them.

- **How it showed:** nine bytes to each neighbour, once a minute, and PUTs of 4 MB got no answer in any site.
- **Cause:** a server sets memory aside as soon as it hears a question's size, and all callers shared that memory with clients' writes.
- **Fix:** only gateways and operators share it. Every other caller has 2 MiB of its own, and holds up only itself. A node may also ask another only for repair, so it cannot sit on the memory for clients' reads by leaving answers unread. It can still delay installs, and so repair, in its own site, as security.md says.
- **Test:** `TestQuestionsThatNeverComeStopNoWrites` and `TestANodeThatAnnouncesLargeQuestionsStopsNoWrites` in test/stalling_test.go.
- **Cost:** none: that memory is only an allowance, and honest callers use little of it.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
