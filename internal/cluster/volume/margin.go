package volume

// SafeMargin is the least margin that an operator's change may leave, and at which repair waits for an absent helper instead of
// paying for a link. A stripe that has lost one whole site and nothing else still has it.
const SafeMargin = 2
