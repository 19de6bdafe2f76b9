package main

import (
	"context"
	"net/http"
	"net/http/httptest"

	"backtrail.internal/backtrail"
)

func main() {
	defer backtrail.Start().Shutdown(context.Background())
	fail := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }
	handler := backtrail.Handler(http.HandlerFunc(fail))
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
}
