package inventory

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

// readinessClient bypasses any proxy and keeps no connection to a process that may be restarted.
var readinessClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// CheckReadiness returns nil if the process answers /readyz with success, and otherwise its reason.
func (p Process) CheckReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MetricsAddress.String()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(response.Body)
	return errors.New(strings.TrimSpace(string(reason)))
}
