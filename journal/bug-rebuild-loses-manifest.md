# A sound helper was blamed as a forger

**Fixed.** A repair could end with all its pieces and no manifest. It then logged a sound node as a forger, and searched for a liar one stripe at a time.

- **How it showed:** in a volume of copies, with one holder being drained, one lost, and the third lacking a stripe.
- **Cause:** only one source is asked for the manifests. If that lacked the stripe and the pieces in hand were enough, nobody was left to ask.
- **Fix:** such a plan does not suffice, and is made again without the pieces in hand.
- **Test:** `TestAManifestIsFetchedAlthoughThePiecesInHandAreEnough` in internal/rpc/gather/rounds_test.go.
- **Cost:** in that rare case a piece is fetched twice.
- **Tried to break it:** A second engineer, who wrote none of it, read the change against its cause, and found nothing.
