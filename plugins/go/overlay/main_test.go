package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheOverlayFitsAToolchainWhoseHTTP2IsAPackage(t *testing.T) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	source, moved := filepath.Join(strings.TrimSpace(string(root)), "src"), t.TempDir()
	for _, p := range patches {
		text, err := os.ReadFile(filepath.Join(source, p.file))
		if p.file == bundle && err != nil {
			text, err = os.ReadFile(filepath.Join(source, unbundled, "server.go"))
		}
		if require.NoError(t, err); p.file == bundle {
			p.file, text = unbundled+"server.go", []byte(strings.ReplaceAll(string(text), "http2", ""))
		}
		require.NoError(t, write(filepath.Join(moved, p.file), text))
	}
	files, err := patched(moved)
	require.NoError(t, err)
	assert.Contains(t, files[unbundled+"backtrail_streams.go"], "package http2\n")
	assert.Contains(t, files[unbundled+"server.go"], "st.backtrailNote(err)")
}

func TestTheManualsCommandFindsTheToolInAVendorFolderAndForAnotherMachine(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/java-and-go.md")
	require.NoError(t, err)
	command := strings.ReplaceAll(regexp.MustCompile(`(?m)^overlay=.*`).FindString(string(manual)), "backtrail.internal/", "")
	plugin, _ := filepath.Abs("..")
	script := `sed 's/^module .*/module app/' "$0/go.mod" > go.mod; cp "$0/go.sum" .
		printf 'package main\nimport _ "backtrail"\n' > main.go
		go mod edit -require backtrail@v0.0.0 -replace "backtrail=$0"; go mod vendor
		export GOOS=windows; ` + command + `; test -f "$overlay"`
	shell := exec.Command("sh", "-ec", script, plugin)
	shell.Dir = t.TempDir()
	output, err := shell.CombinedOutput()
	assert.NoError(t, err, "%s", output)
}
