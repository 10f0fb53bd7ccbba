package main

import (
	"math"
	"regexp"

	"github.com/hashicorp/terraform-plugin-framework-validators/int64validator"
	"github.com/hashicorp/terraform-plugin-framework-validators/setvalidator"
	"github.com/hashicorp/terraform-plugin-framework-validators/stringvalidator"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/booldefault"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/int64default"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/int64planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

func newRequiredString(description string) schema.Attribute {
	return schema.StringAttribute{Required: true, Description: description}
}

// newAssignedString returns an attribute that follows the cluster's value unless the configuration sets it.
func newAssignedString(description string) schema.StringAttribute {
	modifiers := []planmodifier.String{stringplanmodifier.UseStateForUnknown()}
	return schema.StringAttribute{Optional: true, Computed: true, Description: description, PlanModifiers: modifiers}
}

// newFlag returns an attribute that is false by default.
func newFlag(description string) schema.Attribute {
	return schema.BoolAttribute{
		Optional:    true,
		Computed:    true,
		Description: description,
		Default:     booldefault.StaticBool(false),
	}
}

func newNumber(description string, defaultValue, maximum int64) schema.Attribute {
	return schema.Int64Attribute{
		Optional:    true,
		Computed:    true,
		Description: description,
		Default:     int64default.StaticInt64(defaultValue),
		Validators:  []validator.Int64{int64validator.Between(0, maximum)},
	}
}

func newQuota() schema.Attribute {
	return newAssignedNumber("A quota. Only operators set it.", 1, math.MaxUint32)
}

func newRateLimit() schema.Attribute {
	return newAssignedNumber("A limit on what the port sends, or 0 for none. Only operators set it.", 0, math.MaxInt64)
}

// newAssignedNumber returns an attribute that follows the cluster's value unless the configuration sets it.
func newAssignedNumber(description string, minimum, maximum int64) schema.Attribute {
	return schema.Int64Attribute{
		Optional:      true,
		Computed:      true,
		Description:   description,
		PlanModifiers: []planmodifier.Int64{int64planmodifier.UseStateForUnknown()},
		Validators:    []validator.Int64{int64validator.Between(minimum, maximum)},
	}
}

func newStringSet(description string) schema.SetAttribute {
	return schema.SetAttribute{Optional: true, ElementType: types.StringType, Description: description}
}

// newNonEmptySet refuses an empty set, because it could mean all or nothing.
func newNonEmptySet(description string) schema.Attribute {
	definition := newStringSet(description)
	definition.Validators = []validator.Set{setvalidator.SizeAtLeast(1)}
	return definition
}

// newMatchSet returns a condition of a firewall rule.
func newMatchSet(description string) schema.Attribute {
	return newNonEmptySet(description + " Omit it to match all.")
}

// refuseEmptyString is for an attribute whose field in the API selects a default if it is empty or white space.
func refuseEmptyString(definition schema.StringAttribute) schema.Attribute {
	definition.Validators = []validator.String{
		stringvalidator.RegexMatches(regexp.MustCompile(`[[:graph:]]`), "must not be empty; omit it for the default"),
	}
	return definition
}
