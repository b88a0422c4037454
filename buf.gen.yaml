version: v2
plugins:
  - local: protoc-gen-go
    out: api
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: api
    opt: paths=source_relative
  - local: protoc-gen-grpc-gateway
    out: internal/front/jsonapi/routes
    strategy: all
    opt:
      - standalone=true
      - module=github.com/fairfeed/fairfeed/api/fairfeed/v1
      - grpc_api_configuration=api/fairfeed/v1/http.yaml
