module backends

go 1.19
