# A user's path passed for a gRPC method

**Found by** an independent tester (a model), with curl and nginx.

**How it showed.** An HTTP/2 request for `/users/qzxalice` with `content-type: application/grpc` had that whole path as its name, though a plain HTTP server answered. HTTP/1 was not affected.

**Cause.** The content type alone decided that a path of two identifiers is a method.

**Fix.** It takes one more sign: `te: trailers`, which gRPC requires, or the spelling `/package.Service/Method`. Without either the call begins as a route, and takes the method's name once its body begins as a message
does or a gRPC server answers with anything but "unimplemented". That keeps the names of gRPC-Web, and of calls through a proxy that drops `te`.

**Tests.** `a_content_type_alone_does_not_make_a_path_a_methods_name` failed without the fix. `any_other_sign_of_grpc_names_a_method_however_it_is_spelled` guards the real names.

**Options.** Waiting for the server's word would unname the calls that matter most, those to a dead or frozen callee. Leaving out the spelling was tried: a call without `te` that crosses a GOAWAY ends before its body, and lost its name.
So `/qzx.Smith/Alice` with gRPC's content type is still a name, as is any path that a real gRPC client calls.

**Cost.** 8 bytes for each open call.
