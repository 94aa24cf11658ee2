# One estimate of each peer's delay
