// This program is compiled within the previous release. It writes a cluster directory as that release does.
// Its arguments are the directory and a devcluster.Size in JSON.
package main

import (
	"encoding/json"
	"log"
	"os"

	"fathom.example/fathom/internal/harness/devcluster"
)

func main() {
	var size devcluster.Size
	if err := json.Unmarshal([]byte(os.Args[2]), &size); err != nil {
		log.Fatal(err)
	}
	if _, err := devcluster.Create(os.Args[1], size); err != nil {
		log.Fatal(err)
	}
}
