// Package resourcetest has a kind that exists only in tests, the widget. It uses the generic encoding, and is the
// smallest example of a kind's package below internal/model.
package resourcetest

import (
	"net/netip"
	"unsafe"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/netipcodec"
)

// WidgetKind has the highest ID, so that no real kind conflicts with it.
var WidgetKind = resource.Register(resource.Kind{
	ID: 255, Name: "widget", FeatureVersion: feature.Version5,
	NewTable: func() resource.Table { return resource.NewRecords(decodeWidget) },
})

// Widget has a prefix and may refer to a port. A real kind has its own message; this one borrows statev1.Route.
type Widget struct {
	Prefix netip.Prefix
	PortID uint64
}

// GetWidgets returns the widgets in tables.
func GetWidgets(tables *resource.Tables) *resource.Records[*Widget] {
	return resource.GetTable[*resource.Records[*Widget]](tables, WidgetKind)
}

func decodeWidget(message *statev1.Route) (*Widget, error) {
	prefix, err := netipcodec.DecodePrefix(message.Prefix)
	return &Widget{prefix, message.NextHopPortId}, err
}

// Encode implements resource.Record.
func (w *Widget) Encode() resource.Body {
	return &statev1.Route{Prefix: netipcodec.Encode(w.Prefix), NextHopPortId: w.PortID}
}

// EstimateBytes implements resource.Record.
func (w *Widget) EstimateBytes() int { return int(unsafe.Sizeof(*w)) }

// AddEffect implements resource.Record. A widget with a prefix of length 0 affects all flows, of both address families.
func (w *Widget) AddEffect(effect *resource.Effect) {
	if w.Prefix.Bits() == 0 {
		effect.AffectsAllFlows = true
	} else {
		effect.Prefixes = append(effect.Prefixes, w.Prefix)
	}
}
