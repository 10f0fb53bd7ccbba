package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/model/input"
)

// reference names a resource. id is 0 if the reference has only a name.
type reference struct {
	name string
	id   uint64
}

// parseReference parses a name, or an id attribute: NAME/ID for a tenant, and otherwise TENANT/NAME/ID.
func parseReference(text string) reference {
	text = input.Trim(text)
	parts := strings.Split(text, "/")
	id, err := strconv.ParseUint(parts[len(parts)-1], 10, 64)
	if len(parts) == 1 || err != nil {
		return reference{name: text}
	}
	return reference{name: parts[len(parts)-2], id: id}
}

// conflictsWith reports whether the references cannot name the same resource.
func (r reference) conflictsWith(other reference) bool {
	return r.name != other.name || r.id != 0 && other.id != 0 && r.id != other.id
}

func getMessageID(resource proto.Message) uint64 {
	return resource.(interface{ GetId() uint64 }).GetId()
}

func getMessageName(resource proto.Message) string {
	return resource.(interface{ GetName() string }).GetName()
}

// getNumericID returns the cluster's ID of the resource, or 0 before its creation or import.
func (a attributes) getNumericID() uint64 { return parseReference(a.getString(idAttribute)).id }

// hasSameName ignores the surrounding white space that the cluster ignores.
func (a attributes) hasSameName(other attributes) bool {
	return input.Trim(a.getString("name")) == input.Trim(other.getString("name"))
}

func (a attributes) formatImportID() string {
	return strings.TrimPrefix(parseReference(a.getString("tenant")).name+"/"+input.Trim(a.getString("name")), "/")
}

func (a attributes) setID(numericID uint64) {
	a[idAttribute] = types.StringValue(fmt.Sprintf("%s/%d", a.formatImportID(), numericID))
}
