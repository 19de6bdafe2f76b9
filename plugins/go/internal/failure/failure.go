// Package failure repeats the agent's rule for "failed", which docs/failure-vectors.json tests.
//
// The agent judges every span that it gets. This copy decides which spans get the room that a full spool keeps for
// failures, and which are posted at once by a process that has no spool.
package failure

import (
	"slices"
	"strconv"
	"strings"

	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

var (
	rpcKeys = []string{
		"rpc.grpc.status_code", "rpc.status_code", "rpc.response.status_code", "rpc.connect_rpc.error_code", "grpc.status_code",
	}
	rpcNames = strings.Fields(`ok cancelled unknown invalidargument deadlineexceeded notfound alreadyexists permissiondenied
		resourceexhausted failedprecondition aborted outofrange unimplemented internal unavailable dataloss unauthenticated`)
	serverFaults   = []int{2, 4, 12, 13, 14, 15}
	springOutcomes = []string{"informational", "success", "redirection", "client_error", "server_error"}
)

// HasFailed reports whether the span has failed.
func HasFailed(span sdktrace.ReadOnlySpan) bool {
	words := map[string]string{}
	for _, pair := range span.Attributes() {
		words[string(pair.Key)] = strings.ToLower(pair.Value.String())
	}
	status, http, rpc := span.Status().Code, httpCode(words), rpcCodes(words)
	blamesServer := http >= 500 || slices.ContainsFunc(rpc, func(code int) bool { return slices.Contains(serverFaults, code) })
	blamesCaller := http >= 400 || slices.ContainsFunc(rpc, func(code int) bool { return code != 0 })
	hasErrorType := words["error.type"] != "" && words["error.type"] != "none"
	switch {
	case status == codes.Error || words["otel.status_code"] == "error" || blamesServer:
		return true
	case status == codes.Ok:
		return false
	case words["error"] == "true" || hasErrorType && !blamesCaller:
		return true
	}
	kind, parent := span.SpanKind(), span.Parent()
	isRequest := kind == trace.SpanKindServer || kind == trace.SpanKindConsumer || !parent.IsValid() || parent.IsRemote()
	hasException := slices.ContainsFunc(span.Events(), func(event sdktrace.Event) bool { return event.Name == "exception" })
	return isRequest && hasException && http == 0 && len(rpc) == 0
}

func httpCode(words map[string]string) (worst int) {
	for _, key := range []string{"http.response.status_code", "http.status_code"} {
		digits, _, _ := strings.Cut(words[key], " ")
		if code, _ := strconv.Atoi(digits); code >= 100 && code < 600 {
			worst = max(worst, code)
		}
	}
	if worst == 0 {
		return 100 * (slices.Index(springOutcomes, words["outcome"]) + 1)
	}
	return worst
}

func rpcCodes(words map[string]string) (found []int) {
	for _, key := range rpcKeys {
		word := strings.ReplaceAll(strings.ReplaceAll(words[key], "_", ""), "canceled", "cancelled")
		for code, name := range rpcNames {
			if word == name || word == strconv.Itoa(code) {
				found = append(found, code)
			}
		}
	}
	return found
}
