# XML could take a gateway past its memory

**Fixed.** A key that may only add could run a gateway out of memory with a few hundred requests of XML.

- **How it showed:** 48 completions of 4 MiB of `<a/>` took a gateway of 2 GiB to 2.9 GiB.
- **Cause:** Neither the text nor what is parsed from it, 25 times as much, was counted in any share.
- **Fix:** The text takes memory from a share before it is read. Its tags are then counted, and memory for them is taken from a second share until the request
  ends. A document with over 524,288 tags and attributes is refused; 10,000 parts with checksums have about 100,000.
- **Test:** `TestXMLFromANarrowKeyStaysWithinTheGatewaysMemory` in test/gateway_memory_test.go, which now also sends documents that are just within that limit.
- **Cost:** The other shares are 2% smaller.
- **Tried to break it:** A second engineer, who wrote none of it, followed every wait in search of a circle, and ran 30 copies, uploads and reads at once
  through a gateway of 2 GiB. All ended with the right bytes. At that least size, two keys that trickle 4 MiB of XML can fill its share, and other completions
  then get `SlowDown`.
