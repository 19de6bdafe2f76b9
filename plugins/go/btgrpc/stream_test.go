package btgrpc

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"backtrail/internal/trail"
)

func TestAStreamsTrailNeverReachesTheApplication(t *testing.T) {
	server := grpc.NewServer(append(ServerOptions(), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		sent := metadata.Pairs(trail.ReplyHeader, "1AVasUEJtEjRW", "parcel", "7")
		stream.SetTrailer(sent)
		assert.NoError(t, stream.SendHeader(sent))
		return stream.SendMsg(&emptypb.Empty{})
	}))...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener)
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), append(DialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	defer connection.Close()

	for _, hasManyAnswers := range []bool{false, true} {
		var header, trailer metadata.MD
		kind := &grpc.StreamDesc{ClientStreams: true, ServerStreams: hasManyAnswers}
		stream, err := connection.NewStream(t.Context(), kind, "/test.Parcels/Track", grpc.Header(&header), grpc.Trailer(&trailer))
		require.NoError(t, err)
		require.NoError(t, stream.RecvMsg(&emptypb.Empty{}))
		if hasManyAnswers {
			require.Equal(t, io.EOF, stream.RecvMsg(&emptypb.Empty{}))
		}
		asked, err := stream.Header()
		require.NoError(t, err)
		for _, received := range []metadata.MD{header, trailer, asked, stream.Trailer()} {
			assert.Contains(t, received, "parcel")
			assert.NotContains(t, received, trail.ReplyHeader)
		}
	}
}
