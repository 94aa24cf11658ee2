# Writes and deletes at the target's rate, for ever

Ten billion objects are 58 days of the target's 2,000 writes a second. So such an archive also deletes 2,000 a second, and no queue may grow.
