package backtrail

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/h2c" //lint:ignore SA1019 Services still use it.
)

var failing = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })

func overH2C(next http.Handler) http.Handler {
	//lint:ignore SA1019 Services still use it.
	return h2c.NewHandler(next, &http2.Server{})
}

func withPriorKnowledge(t *testing.T) http.RoundTripper {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return Transport(transport)
}

// offerUpgrade does as Java's HttpClient does, and returns the status of HTTP/1.
func offerUpgrade(t *testing.T, url string) int {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	fmt.Fprint(connection, "GET / HTTP/1.1\r\nHost: test\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: \r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	return response.StatusCode
}

func TestEachStreamOfH2CHasOneVisit(t *testing.T) {
	needOverlay(t)
	for name, handler := range map[string]http.Handler{"bare": failing, "Handler": Handler(failing)} {
		t.Run(name, func(t *testing.T) {
			agent, url, transport := start(t), listen(t, overH2C(handler)), withPriorKnowledge(t)
			t.Setenv("BACKTRAIL_WRAPS_ALL", "")
			for range 2 {
				_, err := fetch(t.Context(), transport, url)
				require.NoError(t, err)
			}
			require.Equal(t, 2, strings.Count(agent.log(), "begin inner"))
			require.Equal(t, http.StatusSwitchingProtocols, offerUpgrade(t, url))
			agent.waitFor(`\[GET\] 1 \w+ entry 0; end 1`)
			assert.Equal(t, 5, strings.Count(agent.log(), "; begin "))
			assert.NotContains(t, agent.log(), "unfit")
		})
	}
}

func TestARequestThatOffersH2CInVainIsAnOrdinaryOne(t *testing.T) {
	needOverlay(t)
	agent := start(t)
	require.Equal(t, http.StatusBadGateway, offerUpgrade(t, listen(t, failing)))
	agent.waitForFailure()
}

func TestH2CInsideAMiddlewareIsUnfitAndItsStreamsAreRequestsOfTheirOwn(t *testing.T) {
	needOverlay(t)
	agent, url, transport := start(t), listen(t, http.MaxBytesHandler(overH2C(Handler(failing)), 1<<20)), withPriorKnowledge(t)
	t.Setenv("BACKTRAIL_WRAPS_ALL", "")
	for range 2 {
		_, err := fetch(t.Context(), transport, url)
		require.NoError(t, err)
	}
	assert.Equal(t, 2, strings.Count(agent.log(), "begin inner"))
	assert.Contains(t, agent.log(), hidesStreams+"] unfit")
}
