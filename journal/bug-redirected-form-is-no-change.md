# An upload by a form that redirects was logged as a read

**Fixed.** `regrow log access --changes` left it out, and showed no gap.

- **How it showed:** After a form with `success_action_redirect` had overwritten an object, the search named only the earlier writer.
- **Found by:** a tester (a model), on real processes.
- **Cause:** The log took only a status under 300 for a success, and such a form gets 303.
- **Fix:** It goes by the result. A form's `bytes` are now its file's, and not the whole request's.
- **Tests:** `TestAFormThatRedirectsIsRecordedAsAChange` in internal/gateway/s3.
- **Cost:** None.
