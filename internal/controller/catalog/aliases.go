package catalog

import "fathom.example/fathom/internal/model/input"

// Limits of package input, as the benchmark names them.
const (
	MaxOperationsPerWrite = input.MaxOperationsPerWrite
	MaxPageSize           = input.MaxPageSize
	MaxPortRangesPerRule  = input.MaxPortRangesPerRule
	MaxPrefixesPerRule    = input.MaxPrefixesPerRule
	MaxTagsPerRule        = input.MaxTagsPerRule
)
