# Offloaded reads
