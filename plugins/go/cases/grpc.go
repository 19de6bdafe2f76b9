package main

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"backtrail/btgrpc"
)

const twoAttempts = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 2, "initialBackoff": "0.01s",
	"maxBackoff": "0.01s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`

func grpcServer() *grpc.Server {
	server := grpc.NewServer(btgrpc.ServerOptions()...)
	unary := func(_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		plan := &wrapperspb.StringValue{}
		if err := decode(plan); err != nil {
			return nil, err
		}
		return intercept(ctx, plan, &grpc.UnaryServerInfo{}, serveGRPC)
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "cases.Plans", Methods: []grpc.MethodDesc{{MethodName: "Run", Handler: unary}}}, nil)
	return server
}

func serveGRPC(ctx context.Context, plan any) (any, error) {
	code, body := run(ctx, plan.(*wrapperspb.StringValue).Value)
	if code != 200 {
		return nil, status.Error(codes.Unavailable, "out of parcels")
	}
	return wrapperspb.String(body), nil
}

func callGRPC(ctx context.Context, target string) (int, string) {
	address, plan, _ := strings.Cut(target, "/")
	plain := grpc.WithTransportCredentials(insecure.NewCredentials())
	connection := must(grpc.NewClient(address, append(btgrpc.DialOptions(), plain, grpc.WithDefaultServiceConfig(twoAttempts))...))
	defer connection.Close()
	answer := &wrapperspb.StringValue{}
	if connection.Invoke(ctx, "/cases.Plans/Run", wrapperspb.String(plan), answer) != nil {
		return 500, ""
	}
	return 200, answer.Value
}
