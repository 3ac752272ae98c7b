package spillmemory

var reserveFileRange = writeZeros
