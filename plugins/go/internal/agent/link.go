package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"

	"backtrail/internal/otlp"
	"backtrail/internal/trail"
)

const (
	// Interval is how often a link lists its open visits and posts what waits.
	Interval         = 200 * time.Millisecond
	introductionLife = time.Second
	timeout          = 2 * time.Second
)

var (
	crumbPattern    = regexp.MustCompile(`^[\w-]{12}$`)
	endpointPattern = regexp.MustCompile(`^\s*(?:\w+://)?([^/\s]*)`)
	noteTrace       = trace.TraceID(bytes.Repeat([]byte{0xff}, 16))
	errToken        = errors.New("401 Unauthorized; put its token in OTEL_EXPORTER_OTLP_HEADERS, as Authorization=Bearer%20TOKEN")
	// errStranger is for an answer that neither an agent gives, nor a proxy whose agent is down.
	errStranger = errors.New("not a Backtrail agent")
	// errRefused is for a post that would never be taken as it is, such as one that is too large for a proxy.
	errRefused = errors.New("the request is refused")
)

// State is what a process knows of its agent.
type State struct {
	Crumb string
	Key   trail.Key
	// Outlet takes the lines of new visits.
	Outlet Outlet
	// Delivers says that there is a spool, or that an agent has answered.
	Delivers bool
	// IsStock says that the process has no spool and its endpoint is no agent, so only its exporter's spans can arrive.
	IsStock bool
}

// Link is the way to the agent: a spool if this process can reach the agent's folder, and otherwise OTLP.
type Link struct {
	url, folder string
	source      *otlp.Source
	client      http.Client
	headers     http.Header
	outbox      *outbox
	state       atomic.Pointer[State]
	unfit       atomic.Pointer[string]

	// mu is held across requests to the agent, so nothing on a request's path takes it.
	mu sync.Mutex
	// Open visits may still write to a spool that has been given up, so each is kept.
	spools     map[string]*spool
	introduced time.Time
	warning    string
	// untold has the warnings that wait for the lock's release.
	untold           []error
	hasWarnedOfToken bool
	// isMisdirected says that the endpoint may be a Collector, which passes the exporter's spans on.
	isMisdirected bool
	hasMetAgent   bool
	// unfitAt is when the spool was last told that the process is unfit, with no agent at the endpoint.
	unfitAt time.Time
}

// Connect asks for the agent's introduction, and waits 2 s at most. The link's own notes have this source.
func Connect(source *otlp.Source) *Link {
	endpoint := cmp.Or(exporterSetting("ENDPOINT"), "localhost:4318")
	headers := headersFor(endpoint)
	folder, _ := filepath.Abs(filepath.Join(cmp.Or(os.Getenv("BACKTRAIL_DATA_DIR"), "/dev/shm/backtrail"), "rings"))
	link := &Link{
		url:     "http://" + endpointPattern.FindStringSubmatch(endpoint)[1],
		folder:  folder,
		source:  source,
		headers: headers,
		// The default transport may be traced, or lead to a proxy.
		client: http.Client{Transport: &http.Transport{}, Timeout: timeout},
		outbox: &outbox{hurry: make(chan struct{}, 1), express: express{headers: headers}},
		spools: map[string]*spool{},
	}
	link.state.Store(&State{Crumb: trail.UnknownCrumb, Outlet: link.outbox})
	_ = link.Flush(context.Background())
	return link
}

// State returns the present state.
func (link *Link) State() *State { return link.state.Load() }

// Run keeps the link up until ctx ends.
func (link *Link) Run(ctx context.Context) {
	defer link.client.CloseIdleConnections()
	for ticks, hurry := time.Tick(Interval), link.outbox.hurry; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-hurry:
		}
		// While the agent is down, failures wait for the timer like the rest.
		if hurry = link.outbox.hurry; link.Flush(context.WithoutCancel(ctx)) != nil {
			hurry = nil
		}
	}
}

// Flush renews what is known of the agent, and posts what waits. It fails only if a process with no spool cannot post.
func (link *Link) Flush(ctx context.Context) (err error) {
	link.mu.Lock()
	defer link.unlockAndWarn()
	if time.Since(link.introduced) >= introductionLife {
		err = link.meetAgent(ctx)
	}
	// Spans go only to an endpoint that has just shown itself to be an agent.
	if err == nil {
		err = link.outbox.send(link.source, func(request []byte) error {
			_, err := link.request(ctx, http.MethodPost, "/v1/traces", request)
			return err
		})
	}
	if err == nil {
		return nil
	}
	link.introduced = time.Time{}
	link.isMisdirected = link.isMisdirected || errors.Is(err, errStranger) || strings.Contains(err.Error(), "malformed HTTP")
	if errors.Is(err, errToken) {
		if !link.hasWarnedOfToken {
			link.hasWarnedOfToken, link.untold = true, append(link.untold, fmt.Errorf("the Backtrail agent at %s answers %w", link.url, err))
		}
	} else {
		link.warn("no Backtrail agent answers at " + link.url + "; still trying")
	}
	if state := *link.State(); !link.hasMetAgent {
		link.awaitAgent(state)
	} else if state.Key = link.keyInFolder(); state.Key != nil && errors.Is(err, errToken) {
		// A revocation replaces both the token and the key.
		link.state.Store(&state)
	}
	if link.State().Outlet == link.outbox {
		return err
	}
	if reason := link.unfit.Load(); reason != nil && time.Since(link.unfitAt) >= introductionLife {
		link.unfitAt = time.Now()
		link.writeUnfit(*reason)
	}
	return nil
}

func (link *Link) meetAgent(ctx context.Context) error {
	var introduction struct {
		Crumb   string `json:"crumb"`
		Rings   string `json:"rings"`
		RingsID string `json:"rings_id"`
		Key     string `json:"trail_key"`
	}
	var address string
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { address = got.Conn.RemoteAddr().String() }})
	answer, err := link.request(ctx, http.MethodGet, "/api/v1/crumb", nil)
	if err != nil || json.Unmarshal(answer, &introduction) != nil || !crumbPattern.MatchString(introduction.Crumb) {
		return cmp.Or(err, errStranger)
	}
	link.introduced = time.Now()
	reachable := ""
	for _, folder := range []string{introduction.Rings, link.folder} {
		if id := identify(folder); id != "" && id == introduction.RingsID {
			reachable = folder
		}
	}
	link.attach(State{Crumb: introduction.Crumb, Key: parseKey(introduction.Key), Delivers: true}, reachable)
	link.hasMetAgent = true
	if link.State().Outlet == link.outbox {
		// A failure that was posted while the spool was being made would mark the host as having an exporter.
		link.outbox.express.address.Store(&address)
	}
	reason := link.unfit.Load()
	if reason == nil && link.State().Outlet == link.outbox {
		reason = new("this process cannot write to " + introduction.Rings)
	}
	if reason == nil {
		link.warning = ""
		return nil
	}
	link.warn("Backtrail cannot prove traces complete: " + *reason)
	link.writeUnfit(*reason)
	return nil
}

// awaitAgent is for a process that no agent has answered. Its lines must outlast it all the same.
func (link *Link) awaitAgent(state State) {
	if key := link.keyInFolder(); key != nil {
		// An agent has its folder here. It may be down, or the endpoint may be a Collector's.
		link.attach(State{Crumb: cmp.Or(link.crumbInFolder(), state.Crumb), Key: key}, link.folder)
		return
	}
	if state.Outlet != link.outbox {
		return
	}
	if link.isMisdirected {
		state.IsStock = true
		link.state.Store(&state)
		link.removeMirrorUnless(nil)
		return
	}
	// The agent may turn out to have another folder, so the outbox keeps the lines too.
	if link.spools[link.folder] == nil {
		if link.spools[link.folder], _ = newSpool(link.folder); link.spools[link.folder] != nil {
			link.outbox.mirrorTo(link.spools[link.folder])
		}
	} else {
		// If the failure lasts, the outbox still has the lines.
		_ = link.spools[link.folder].maintain()
	}
}

// attach publishes the state, with a spool in the folder if one can be had.
func (link *Link) attach(state State, folder string) {
	state.Outlet = link.outbox
	if link.spools[link.folder] != nil && identify(folder) != "" && identify(folder) == identify(link.folder) {
		// One folder may have two paths.
		folder = link.folder
	}
	if link.spools[folder] == nil && folder != "" {
		// After a failure, the next introduction tries again.
		link.spools[folder], _ = newSpool(folder)
	}
	if found := link.spools[folder]; found != nil && found.maintain() == nil {
		state.Outlet, state.Delivers = found, true
		if !link.hasMetAgent {
			link.outbox.handOver(found)
		}
	} else {
		link.outbox.takeBack()
	}
	state.IsStock = !state.Delivers && link.isMisdirected
	link.removeMirrorUnless(state.Outlet)
	link.state.Store(&state)
}

func (link *Link) removeMirrorUnless(used Outlet) {
	if unread := link.outbox.endMirror(); unread != nil && unread != used {
		delete(link.spools, link.folder)
		unread.remove()
	}
}

func (link *Link) request(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, link.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = link.headers
	response, err := link.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return nil, errToken
	}
	if response.StatusCode != http.StatusOK && response.StatusCode < http.StatusInternalServerError && method == http.MethodGet {
		return nil, errStranger
	}
	if response.StatusCode == http.StatusBadRequest || response.StatusCode == http.StatusRequestEntityTooLarge {
		return nil, errRefused
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s answered %s", method, request.URL, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, 1<<20))
}

// ReportUnfit tells the agent, now and once a second from now on, that the plug-in cannot see all that this process does.
func (link *Link) ReportUnfit(reason string) {
	if link.unfit.CompareAndSwap(nil, &reason) {
		link.writeUnfit(reason)
	}
}

func (link *Link) writeUnfit(reason string) {
	note := otlp.AppendNote(make([]byte, LinePrefixLen), noteTrace, reason, []byte("unfit"))
	link.State().Outlet.Write(Line{Bytes: note, Source: link.source})
}

// Maintain looks after the spool. Call it every Interval, apart from Run, which may be waiting for the agent.
func (link *Link) Maintain() {
	if current, isSpool := link.State().Outlet.(*spool); isSpool {
		// If the failure lasts, the next introduction gives the spool up.
		_ = current.maintain()
	}
}

// CountLoss tells the agent that some record may be missing. A process with no spool vouches for nothing as it is.
func (link *Link) CountLoss() {
	if current, isSpool := link.State().Outlet.(*spool); isSpool {
		current.countLoss()
	} else {
		link.outbox.countLoss()
	}
}

func (link *Link) warn(warning string) {
	if warning != link.warning {
		link.untold = append(link.untold, errors.New(warning))
	}
	link.warning = warning
}

// unlockAndWarn calls the application's error handler with no lock held, since that handler may flush.
func (link *Link) unlockAndWarn() {
	untold := link.untold
	link.untold = nil
	link.mu.Unlock()
	for _, warning := range untold {
		otel.Handle(warning)
	}
}

func (link *Link) keyInFolder() trail.Key {
	digits, _ := os.ReadFile(filepath.Join(link.folder, "trail.key"))
	return parseKey(string(digits))
}

// crumbInFolder returns nothing under an agent older than 0.9.0.
func (link *Link) crumbInFolder() string {
	crumb, _ := os.ReadFile(filepath.Join(link.folder, "crumb"))
	return string(crumbPattern.Find(crumb))
}

func parseKey(digits string) trail.Key {
	if key, err := hex.DecodeString(digits); err == nil && len(key) == 16 {
		return key
	}
	return nil
}
