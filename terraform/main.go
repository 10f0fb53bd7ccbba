// Command terraform-provider-fathom is the Terraform and OpenTofu provider for Fathom's tenant networks.
package main

import (
	"log"

	"github.com/hashicorp/terraform-plugin-framework/providerserver"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6/tf6server"
)

const providerAddress = "fathom.example/fathom/fathom"

func main() {
	err := tf6server.Serve(providerAddress, func() tfprotov6.ProviderServer {
		provider := &fathomProvider{}
		return recordingServer{providerserver.NewProtocol6(provider)(), &provider.record}
	})
	if err != nil {
		log.Fatal(err)
	}
}
