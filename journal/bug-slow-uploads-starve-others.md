# One key's slow uploads stopped every other key's

**Fixed.** A hundred slow uploads by one key blocked all other uploads at that gateway, with no error, for as long as they lasted.

- **How it showed:** Uploads of 40 kB/s from an add-only key made another key's upload of 20 MB wait for ever.
- **Cause:** Each upload takes 16 MiB before its first byte. That memory went to whoever came first, and the wait had no limit.
- **Fix:** `admission.Share` lets a key hold at most three times what it leaves free, and serves first the key that holds least. A new request whose key's queue
  has not moved for 45 s gets `SlowDown`; a long queue that moves refuses nobody. Small uploads and XML have such shares too. Four keys that all uploaded slowly
  [could still fill it](bug-several-slow-keys.md).
- **Test:** `TestOneKeysSlowUploadsLeaveRoomForOtherKeys` in test/gateway_memory_test.go, and internal/gateway/admission/share_test.go.
- **Cost:** A key that is alone uses three quarters of the memory for short runs, and no longer all.
- **Tried to break it:** A second engineer, who wrote none of it, followed every wait in search of a circle, and ran 30 copies, uploads and reads at once
  through a gateway of 2 GiB. All ended with the right bytes.
