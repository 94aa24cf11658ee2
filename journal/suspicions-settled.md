# Suspicions, settled

Each item names a suspicion by its id, and the run that tried it or the code that rules it out.

- **K4** (a restore passes over a volume whose holders are silent or refilled): shown in a simulation, and [fixed](bug-restore-drops-end-of-log.md).
- **K7** (a killed search leaves a large object without rows): shown by a unit test, and [fixed](bug-killed-search-leaves-object-without-parts.md).
- **H9** (replaced bytes get the key before doubts are checked): shown in a simulation, and [fixed](bug-search-gives-key-to-replaced-bytes.md).
- **K34** (a restore demands `--accept-loss` within the tolerances): shown in simulations, and [fixed](bug-restore-stops-for-dead-data.md).
