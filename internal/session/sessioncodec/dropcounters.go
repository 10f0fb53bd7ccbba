package sessioncodec

// MaxDropCounters is the number of drop counters that a host keeps. A report with that many replaces all earlier ones.
const MaxDropCounters = 256
