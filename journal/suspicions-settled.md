# Suspicions, settled

Each item names a suspicion by its id, and the run that tried it or the code that rules it out.

