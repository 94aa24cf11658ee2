# A restore of the map could give a volume to the wrong site

**Fixed.** If the map was restored while a site was silent, a volume of three sites that no backup knew could be given to the fourth, which then rebuilt a third of it over the links.

- **How it showed:** it was suspected from reading, and a test of the layout reproduces it.
- **Cause:** a site of the code that no node showed got the first spare site in the cluster file.
- **Fix:** it gets the spare site that has enough unheard nodes to hold it, and of two such the one with more that are silent. If both are wholly silent nothing can tell, and such a volume cannot be decoded then.
- **Test:** `TestAVolumeOfThreeSitesGetsTheThirdThatIsSilent` in internal/ops/recovery.
- **Cost:** none.
- **Tried to break it:** a second engineer, who wrote none of it, read it and found nothing.
