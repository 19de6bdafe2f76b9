// Overlay prepares the plug-in's hooks for this toolchain's net/http, time and runtime, and prints the file that go build's -overlay takes.
//
//	overlay=$(GOOS= GOARCH= go run backtrail/overlay || echo failed)
//	go build -overlay "$overlay"
package main

import (
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed hooks.go.txt
var hooks string

//go:embed causes.go.txt
var causes string

//go:embed streams.go.txt
var streams string

//go:embed marks.go.txt
var marks string

//go:embed timers.go.txt
var timers string

// Go 1.26 has HTTP/2 in one file of net/http, where each name has a prefix. From 1.27 on it is a package.
const (
	bundle    = "net/http/h2_bundle.go"
	unbundled = "net/http/internal/http2/"
)

var unbundle = strings.NewReplacer("package http\n", "package http2\n", "http2", "").Replace

// patch puts text after the one place in a file that has the anchor. None adds a line, so stack traces stay true.
type patch struct{ file, anchor, text string }

var patches = []patch{
	{"net/http/roundtrip.go", "RoundTrip(req *Request) (*Response, error) {", "req = backtrailCall(req);"},
	{"net/http/clientconn.go", "func (cc *ClientConn) RoundTrip(req *Request) (*Response, error) {", "req = backtrailCall(req);"},
	{"net/http/request.go", "func MaxBytesReader(w ResponseWriter, r io.ReadCloser, n int64) io.ReadCloser {", "w = backtrailStock(w);"},
	{"net/http/transport.go", "func (pc *persistConn) readLoop() {", "backtrailMute();"},
	{"net/http/transport.go", "func (pc *persistConn) writeLoop() {", "backtrailMute();"},
	{"net/http/server.go", "handler = globalOptionsHandler{}\n\t}", "; handler = backtrailServe(handler)"},
	{"net/http/server.go", "type conn struct {", "backtrailCut backtrailCause;"},
	{"net/http/server.go", "type response struct {", "backtrailEnd backtrailEnd;"},
	{"net/http/server.go", "func (cr *connReader) handleReadErrorLocked(", "err error) { cr.backtrailNote(err); cr.backtrailReadError(err) }; func (cr *connReader) backtrailReadError("},
	{"net/http/server.go", "w.c.werr = err", "; w.c.backtrailCut.note(err)"},
	{"net/http/server.go", "\t\tw.finishRequest()", "; w.backtrailEnd.tell(c.werr)"},
	{bundle, "type http2serverConn struct {", "backtrailCut backtrailCause;"},
	{bundle, "type http2stream struct {", "backtrailCut backtrailCause; backtrailEnd backtrailEnd;"},
	{bundle, "|| http2isClosedConnError(err)\n\t\tif clientGone {", "sc.backtrailCut.note(err);"},
	{bundle, "\tdefault:\n\t\tif res.err != nil {", "sc.backtrailCut.note(err);"},
	{bundle, "sc.writingFrameAsync = false\n\n\tif res.err != nil {", "sc.backtrailCut.note(res.err);"},
	{bundle, "http2ConnectionError(http2ErrCodeProtocol))\n\t}\n\tif st != nil {", "st.backtrailCut.note(backtrailReset);"},
	{bundle, "func (sc *http2serverConn) closeStream(st *http2stream, err error) {", "st.backtrailNote(err);"},
	{bundle, "\trws.handlerDone = true\n\t", "rws.stream.backtrailEnd.tell(w.FlushError()) // In place of "},
	{"runtime/runtime2.go", "labels          unsafe.Pointer", "; backtrailMark unsafe.Pointer; backtrailGivers backtrailGivers; backtrailIsMute bool"},
	{"runtime/proc.go", "\tgp.labels = nil", "; gp.backtrailMark, gp.backtrailGivers, gp.backtrailIsMute = nil, backtrailGivers{}, false"},
	{"runtime/proc.go", "newg.labels = mp.curg.labels", "; newg.backtrailInherit(mp.curg)"},
	{"runtime/chan.go", "func send(c *hchan, sg *sudog, ep unsafe.Pointer, unlockf func(), skip int) {", "sg.g.backtrailGivers.wake(getg().backtrailSent());"},
	{"runtime/chan.go", "c.buf = c.raceaddr()", "; case mem != 0: c = backtrailMakeChan(elem, size)"},
	{"runtime/chan.go", "typedmemmove(c.elemtype, qp, ep)", "; c.backtrailPut(c.sendx, getg())"},
	{"runtime/chan.go", "typedmemclr(c.elemtype, qp)", "; c.backtrailTake()"},
	{"runtime/chan.go", "\t\t\trecvDirect(c.elemtype, sg, ep)\n\t\t}", "; getg().backtrailGivers.take(sg.g.backtrailSent())"},
	{"runtime/chan.go", "typedmemmove(c.elemtype, qp, sg.elem.get())", "; c.backtrailTake(); c.backtrailPut(c.recvx, sg.g)"},
	{"runtime/select.go", "typedmemmove(c.elemtype, chanbuf(c, c.sendx), cas.elem)", "; c.backtrailPut(c.sendx, gp)"},
	{"runtime/select.go", "typedmemclr(c.elemtype, qp)", "; c.backtrailTake()"},
	{"time/sleep.go", "func AfterFunc(d Duration, f func()) *Timer {", "f = backtrailCarry(f);"},
}

func main() {
	log.SetFlags(0)
	path, err := prepare()
	if err != nil {
		// An empty -overlay would build without one, so this prints a file that is not there.
		fmt.Println("backtrail-overlay-failed")
		log.Fatal(err)
	}
	fmt.Println(path)
}

func prepare() (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	cache, cacheErr := os.UserCacheDir()
	if err := errors.Join(err, cacheErr); err != nil {
		return "", err
	}
	source := filepath.Join(strings.TrimSpace(string(root)), "src")
	files, err := patched(source)
	if err != nil {
		return "", err
	}
	folder := filepath.Join(cache, "backtrail", fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, source, files))))
	replaced := map[string]string{}
	for name, text := range files {
		replaced[filepath.Join(source, name)] = filepath.Join(folder, name)
		err = errors.Join(err, write(filepath.Join(folder, name), []byte(text)))
	}
	// A map of strings can always be encoded.
	list, _ := json.Marshal(map[string]any{"Replace": replaced})
	path := filepath.Join(folder, "overlay.json")
	return path, errors.Join(err, write(path, list))
}

func patched(source string) (map[string]string, error) {
	files := map[string]string{
		"net/http/backtrail.go": hooks, "net/http/backtrail_causes.go": causes, "runtime/backtrail.go": marks, "time/backtrail.go": timers,
	}
	_, err := os.Stat(filepath.Join(source, bundle))
	isBundled := err == nil
	if isBundled {
		files["net/http/backtrail_streams.go"] = streams
	} else {
		files[unbundled+"backtrail_causes.go"], files[unbundled+"backtrail_streams.go"] = unbundle(causes), unbundle(streams)
	}
	for _, p := range patches {
		if p.file == bundle && !isBundled {
			p = patch{unbundled + "server.go", unbundle(p.anchor), unbundle(p.text)}
		}
		if files[p.file] == "" {
			text, err := os.ReadFile(filepath.Join(source, p.file))
			if err != nil {
				return nil, err
			}
			files[p.file] = string(text)
		}
		if strings.Count(files[p.file], p.anchor) != 1 {
			return nil, fmt.Errorf("the overlay does not fit this version of Go: %s must have %q once", p.file, p.anchor)
		}
		files[p.file] = strings.Replace(files[p.file], p.anchor, p.anchor+p.text, 1)
	}
	return files, nil
}

// write replaces the file in one step, since another build may be reading it.
func write(path string, content []byte) error {
	draft := fmt.Sprint(path, ".", os.Getpid())
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(draft, content, 0o644), os.Rename(draft, path))
}
