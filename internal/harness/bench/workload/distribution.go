package workload

import (
	"math"
	"math/rand/v2"
)

// Distribution is a random variable. In a file it is a number, for a constant, or a mapping.
// The zero value is the constant 0.
type Distribution struct {
	// Kind is "uniform", "exponential" (Mean), "lognormal" (Median, Sigma) or "pareto" (Alpha).
	Kind Keyword `yaml:"kind"`
	// Min and Max clamp the samples.
	Min    float64 `yaml:"min"`
	Max    float64 `yaml:"max"`
	Mean   float64 `yaml:"mean"`
	Median float64 `yaml:"median"`
	Sigma  float64 `yaml:"sigma"`
	Alpha  float64 `yaml:"alpha"`
}

// NewConstant returns the distribution whose samples all equal value.
func NewConstant(value float64) Distribution {
	return Distribution{Kind: "uniform", Min: value, Max: value}
}

// MarshalYAML writes a constant as a number.
func (d Distribution) MarshalYAML() (any, error) {
	if d == NewConstant(d.Min) {
		return d.Min, nil
	}
	type distribution Distribution
	return distribution(d), nil
}

// UnmarshalYAML accepts a number or a mapping. The callback form keeps the decoder's refusal of unknown fields.
func (d *Distribution) UnmarshalYAML(unmarshal func(any) error) error {
	var constant float64
	if unmarshal(&constant) == nil {
		*d = NewConstant(constant)
		return nil
	}
	type distribution Distribution
	*d = Distribution{}
	return unmarshal((*distribution)(d))
}

// IsZero reports whether the file left the distribution unset.
func (d Distribution) IsZero() bool { return d == Distribution{} }

// Sample draws one value between Min and Max.
func (d Distribution) Sample(random *rand.Rand) float64 {
	var value float64
	switch d.Kind {
	case "exponential":
		value = d.Mean * random.ExpFloat64()
	case "lognormal":
		value = d.Median * math.Exp(d.Sigma*random.NormFloat64())
	case "pareto":
		value = d.Min * math.Exp(random.ExpFloat64()/d.Alpha)
	default:
		value = d.Min + (d.Max-d.Min)*random.Float64()
	}
	return min(max(value, d.Min), d.Max)
}

// SampleInt draws one value and rounds it to the nearest integer.
func (d Distribution) SampleInt(random *rand.Rand) int { return int(math.Round(d.Sample(random))) }

// checkDistribution requires all samples of d to be between lowest and highest.
func (v *validator) checkDistribution(field string, d Distribution, lowest, highest float64) {
	checkRange(v, field+".min", d.Min, lowest, highest)
	checkRange(v, field+".max", d.Max, d.Min, highest)
	if d.IsZero() {
		return
	}
	v.checkKeyword(field+".kind", d.Kind, "uniform", "exponential", "lognormal", "pareto")
	for _, parameter := range []struct {
		name  string
		value float64
		kind  Keyword
	}{
		{"mean", d.Mean, "exponential"}, {"median", d.Median, "lognormal"}, {"sigma", d.Sigma, "lognormal"},
		{"alpha", d.Alpha, "pareto"},
	} {
		if d.Kind == parameter.kind {
			checkRange(v, field+"."+parameter.name, parameter.value, 0.001, 1e9)
		} else {
			v.require(parameter.value == 0, field+"."+parameter.name, parameter.value, "applies only to kind %s",
				parameter.kind)
		}
	}
	v.require(d.Kind != "pareto" || d.Min > 0, field+".min", d.Min, "must be positive for kind pareto")
}
