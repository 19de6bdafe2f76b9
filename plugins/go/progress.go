package backtrail

import (
	"io"
	"net/http"
	"os"
)

// A long write or copy shows its progress only as it returns. So a body that has a Content-Length goes in pieces, and
// a slow download is not taken for one that has stalled.
const pieceLen = 256 << 10

func (r *response) owed() int64 { return r.declared.Load() - r.written.Load() }

func inPieces[T string | []byte](r *response, write func(T) (int, error), content T) (total int, err error) {
	r.begin(http.StatusOK)
	for len(content)-total > pieceLen && int64(len(content)-total) <= r.owed() {
		written, err := counted(r, write, content[total:total+pieceLen])
		if total += written; err != nil {
			return total, err
		}
	}
	written, err := counted(r, write, content[total:])
	return total + written, err
}

// copyWithProgress keeps a file directly under its limit, so that the server can still use sendfile.
func (r *response) copyWithProgress(copyFrom func(io.Reader) (int64, error), source io.Reader) (total int64, err error) {
	if r.owed() <= 0 {
		return copyFrom(source)
	}
	limited, isLimited := source.(*io.LimitedReader)
	if !isLimited {
		limited = &io.LimitedReader{R: source, N: 1<<63 - 1}
	}
	if _, isFile := limited.R.(*os.File); !isFile {
		return copyFrom(progressing{source, r})
	}
	for {
		copied, err := copyFrom(io.LimitReader(limited.R, min(limited.N, pieceLen)))
		if total, limited.N = total+copied, limited.N-copied; err != nil || copied < pieceLen {
			return total, err
		}
	}
}

type progressing struct {
	io.Reader
	response *response
}

func (p progressing) Read(into []byte) (int, error) {
	p.response.request.Progress(true)
	return p.Reader.Read(into)
}
