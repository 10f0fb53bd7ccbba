package input

// DefaultNATBlockSize is the number of port numbers that a NAT gives each port unless it sets another.
const DefaultNATBlockSize = 1024
