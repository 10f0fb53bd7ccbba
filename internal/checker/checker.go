// Package checker judges a recorded history against the promises in
// docs/guarantees.md. It has its own reference model of routing and firewall
// semantics and shares no logic with the product.
package checker

import "errors"

// Check judges the history files in directory. The error is for a history that
// cannot be read or is inconsistent; broken promises are in the result.
func Check(directory string, options Options) (*Result, error) {
	return nil, errors.New("checker: not implemented")
}
